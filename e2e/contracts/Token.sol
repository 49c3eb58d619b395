// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {ERC20, ERC20Permit} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";

contract Token is ERC20Permit {
    constructor(string memory name) ERC20(name, name) ERC20Permit(name) {
        _mint(msg.sender, 1e24);
    }
}

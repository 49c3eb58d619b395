// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {ERC1967Proxy} from "@openzeppelin/contracts/proxy/ERC1967/ERC1967Proxy.sol";
import {Initializable} from "@openzeppelin/contracts/proxy/utils/Initializable.sol";
import {UUPSUpgradeable} from "@openzeppelin/contracts/proxy/utils/UUPSUpgradeable.sol";

/// A number behind an ERC1967Proxy.
contract Box is Initializable, UUPSUpgradeable {
    address public owner;
    uint256 public value;

    event Stored(uint256 value);

    function initialize() external initializer {
        owner = msg.sender;
    }

    function store(uint256 newValue) public {
        require(newValue > value, "Box: only upwards");
        emit Stored(value = newValue);
    }

    function _authorizeUpgrade(address) internal view override {
        require(msg.sender == owner, "Box: not the owner");
    }
}

contract BoxV2 is Box {
    function double() external {
        store(2 * value);
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Token} from "./Token.sol";

interface Cheats {
    function startBroadcast() external;
}

/// A forge script of 100 transactions, each of which needs the first.
contract Airdrop {
    function run() external {
        Cheats(address(uint160(uint256(keccak256("hevm cheat code"))))).startBroadcast();
        Token token = new Token("Drop");
        for (uint160 i = 1; i < 100; i++) {
            token.transfer(address(0x1000 + i), i);
        }
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Pool} from "./Exchange.sol";

interface PairFactory {
    function createPair(address a, address b) external returns (Pool);
}

/// Does in one transaction what would take many before a load starts.
contract Setup {
    /// Shares the value sent equally.
    function fund(address[] calldata accounts) external payable {
        for (uint256 i; i < accounts.length; i++) {
            (bool ok,) = accounts[i].call{value: msg.value / accounts.length}("");
            require(ok);
        }
    }

    /// Creates a Uniswap V2 pair for each two tokens. Its opening balances become its reserves.
    function createPairs(PairFactory factory, address[] calldata tokens) external {
        for (uint256 i; i < tokens.length; i += 2) {
            factory.createPair(tokens[i], tokens[i + 1]).sync();
        }
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {PlainToken} from "./Tokens.sol";

interface V3Pool {
    function token0() external view returns (PlainToken);
    function token1() external view returns (PlainToken);
}

/// Owns the tokens, and makes the state that a load finds when it starts. It obeys anybody; no load calls it.
contract Seeder {
    function run(address[] calldata targets, bytes[] calldata data) external {
        for (uint256 i; i < targets.length; i++) {
            Address.functionCall(targets[i], data[i]);
        }
    }

    /// Pays for liquidity in new tokens.
    function uniswapV3MintCallback(uint256 owed0, uint256 owed1, bytes calldata) external {
        V3Pool(msg.sender).token0().mint(msg.sender, owed0);
        V3Pool(msg.sender).token1().mint(msg.sender, owed1);
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";

interface Pair {
    function token0() external view returns (IERC20);
    function swap(uint256 out0, uint256 out1, address to, bytes calldata data) external;
    function sync() external;
}

/// A flash swap: the borrower calls the pair, which calls the borrower, which calls the pair.
contract Borrower {
    event Reentered(uint256 holding, string refusal);

    function borrow(Pair pair, uint256 amount, uint256 repayment) external {
        pair.swap(amount, 0, address(this), abi.encode(repayment));
    }

    function uniswapV2Call(address, uint256, uint256, bytes calldata data) external {
        IERC20 token = Pair(msg.sender).token0();
        try Pair(msg.sender).sync() {
            revert("Borrower: the pair's lock was not held");
        } catch Error(string memory refusal) {
            emit Reentered(token.balanceOf(address(this)), refusal);
        }
        token.transfer(msg.sender, abi.decode(data, (uint256)));
    }
}

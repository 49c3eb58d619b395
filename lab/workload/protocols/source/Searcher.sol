// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

interface V2Pair {
    function getReserves() external view returns (uint112, uint112, uint32);
    function swap(uint256 out0, uint256 out1, address to, bytes calldata data) external;
}

/// Looks at several cycles of Uniswap V2 pairs, each in both directions, and trades round the best if it pays.
contract Searcher {
    using SafeERC20 for IERC20;

    /// A pair's address, and above it a bit that says whether the cycle sells token1 there.
    type Hop is uint256;

    address private immutable operator = msg.sender;

    /// Every cycle begins and ends in token.
    function search(IERC20 token, Hop[][] calldata cycles, uint256 leastProfit) external {
        require(msg.sender == operator, "not the operator");
        (uint256 best, uint256 amount, bool backwards) = (cycles.length, 0, false);
        for (uint256 i; i < cycles.length; i++) {
            (uint256 profit, uint256 size, bool reversed) = appraise(cycles[i]);
            if (profit > leastProfit) (leastProfit, best, amount, backwards) = (profit, i, size, reversed);
        }
        if (best == cycles.length) return;
        uint256 before = token.balanceOf(address(this));
        trade(token, cycles[best], backwards, amount);
        require(token.balanceOf(address(this)) > before, "a loss");
    }

    function appraise(Hop[] calldata cycle) private view returns (uint256 profit, uint256 size, bool backwards) {
        uint256[2][] memory reserves = new uint256[2][](cycle.length);
        for (uint256 i; i < cycle.length; i++) {
            (reserves[i][0], reserves[i][1]) = reservesOf(cycle, i, false);
        }
        (profit, size) = optimum(reserves, false);
        if (profit > 0) return (profit, size, false);
        (profit, size) = optimum(reserves, true);
        return (profit, size, true);
    }

    /// Folds a cycle into one pair that behaves the same, and finds the trade that gains most from it.
    function optimum(uint256[2][] memory reserves, bool backwards) private pure returns (uint256 profit, uint256 size) {
        (uint256 paid, uint256 got) = (0, 0);
        for (uint256 i; i < reserves.length; i++) {
            uint256[2] memory pair = reserves[backwards ? reserves.length - 1 - i : i];
            (uint256 sold, uint256 bought) = backwards ? (pair[1], pair[0]) : (pair[0], pair[1]);
            uint256 sum = sold * 1000 + got * 997;
            (paid, got) = i == 0 ? (sold, bought) : (paid * sold * 1000 / sum, got * bought * 997 / sum);
        }
        if (got * 997 <= paid * 1000) return (0, 0);
        size = (Math.sqrt(paid * got * 997 / 1000) - paid) * 1000 / 997;
        profit = Math.saturatingSub(proceeds(size, paid, got), size);
    }

    function trade(IERC20 token, Hop[] calldata cycle, bool backwards, uint256 amount) private {
        (V2Pair pair, bool sells1) = hopAt(cycle, 0, backwards);
        token.safeTransfer(address(pair), amount);
        for (uint256 i; i < cycle.length; i++) {
            {
                (uint256 sold, uint256 bought) = reservesOf(cycle, i, backwards);
                amount = proceeds(amount, sold, bought);
            }
            (V2Pair next, bool nextSells1) =
                i + 1 < cycle.length ? hopAt(cycle, i + 1, backwards) : (V2Pair(address(this)), false);
            pair.swap(sells1 ? amount : 0, sells1 ? 0 : amount, address(next), "");
            (pair, sells1) = (next, nextSells1);
        }
    }

    function hopAt(Hop[] calldata cycle, uint256 i, bool backwards) private pure returns (V2Pair, bool sells1) {
        uint256 hop = Hop.unwrap(cycle[backwards ? cycle.length - 1 - i : i]);
        return (V2Pair(address(uint160(hop))), (hop >> 160 == 1) != backwards);
    }

    function reservesOf(Hop[] calldata cycle, uint256 i, bool backwards) private view returns (uint256, uint256) {
        (V2Pair pair, bool sells1) = hopAt(cycle, i, backwards);
        (uint256 reserve0, uint256 reserve1,) = pair.getReserves();
        return sells1 ? (reserve1, reserve0) : (reserve0, reserve1);
    }

    function proceeds(uint256 amount, uint256 sold, uint256 bought) private pure returns (uint256) {
        return amount * 997 * bought / (sold * 1000 + amount * 997);
    }
}

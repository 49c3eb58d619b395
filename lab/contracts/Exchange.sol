// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {App} from "./App.sol";
import {Fees, OPENING_BALANCE, Token} from "./Token.sol";

/// A pool keeps its tokens in the order of their addresses.
function before(Token a, Token b) pure returns (bool) {
    return address(a) < address(b);
}

/// What a constant-product pool with a fee of 0.3% pays for amountIn.
function quote(Pool pool, Token tokenIn, Token tokenOut, uint256 amountIn) view returns (uint256) {
    (uint256 reserveIn, uint256 reserveOut,) = pool.getReserves();
    if (before(tokenOut, tokenIn)) (reserveIn, reserveOut) = (reserveOut, reserveIn);
    return amountIn * 997 * reserveOut / (reserveIn * 1000 + amountIn * 997);
}

/// Swaps amount, which pools[0] has been paid already, along path.
function trade(Pool[] memory pools, Token[] memory path, uint256 amount, address to) returns (uint256) {
    for (uint256 i; i < pools.length; i++) {
        amount = quote(pools[i], path[i], path[i + 1], amount);
        (uint256 out0, uint256 out1) = before(path[i], path[i + 1]) ? (uint256(0), amount) : (amount, uint256(0));
        pools[i].swap(out0, out1, i + 1 < pools.length ? address(pools[i + 1]) : to, "");
    }
    return amount;
}

/// A lean constant-product pool. It has the methods of a Uniswap V2 pair that the other contracts here call.
contract Pool {
    event Swap(address indexed to, uint256 out0, uint256 out1);

    Token private immutable token0;
    Token private immutable token1;

    uint112 private reserve0 = uint112(OPENING_BALANCE);
    uint112 private reserve1 = uint112(OPENING_BALANCE);
    uint32 private pokes;

    constructor(Token a, Token b) {
        (token0, token1) = before(a, b) ? (a, b) : (b, a);
    }

    function getReserves() external view returns (uint112, uint112, uint32) {
        return (reserve0, reserve1, pokes);
    }

    function swap(uint256 out0, uint256 out1, address to, bytes calldata) external {
        (uint256 next0, uint256 next1) = (reserve0 - out0, reserve1 - out1);
        if (out0 > 0) {
            token0.transfer(to, out0);
            next1 = token1.balanceOf(address(this));
        } else {
            token1.transfer(to, out1);
            next0 = token0.balanceOf(address(this));
        }
        require(next0 * next1 >= uint256(reserve0) * reserve1, "underpaid");
        (reserve0, reserve1) = (uint112(next0), uint112(next1));
        emit Swap(to, out0, out1);
    }

    function sync() external {
        reserve0 = uint112(token0.balanceOf(address(this)));
        reserve1 = uint112(token1.balanceOf(address(this)));
    }

    /// Writes the slot that every swap reads, and calls nobody.
    function poke() external {
        pokes++;
    }
}

/// Routes a swap through pools and credits those who referred it.
contract Router {
    function swap(Pool[] calldata pools, Token[] calldata path, uint256 amount, uint256 minOut, App[] calldata referrers)
        external
    {
        path[0].transferFrom(msg.sender, address(pools[0]), amount);
        amount = trade(pools, path, amount, msg.sender);
        for (uint256 i; i < referrers.length; i++) {
            referrers[i].credit(msg.sender, 1 + amount % 100);
        }
        // Checked last, so that a revert has writes in every contract to undo.
        require(amount >= minOut, "price moved");
    }
}

/// Trades round a triangle of pools in whichever direction pays, which the previous swap decides.
contract Arbitrageur {
    /// pools[i] holds tokens[i] and the token after it.
    function run(Pool[3] calldata pools, Token[3] calldata tokens, uint256 amount) external {
        Pool[] memory route = new Pool[](3);
        Token[] memory path = new Token[](4);
        path[0] = tokens[0];
        for (uint256 back; back < 2; back++) {
            uint256 out = amount;
            for (uint256 i; i < 3; i++) {
                (route[i], path[i + 1]) = back == 0 ? (pools[i], tokens[(i + 1) % 3]) : (pools[2 - i], tokens[2 - i]);
                out = quote(route[i], path[i], path[i + 1], out);
            }
            if (out > amount) {
                path[0].transfer(address(route[0]), amount);
                trade(route, path, amount, address(this));
                return;
            }
        }
        revert("no profit");
    }
}

/// Reads a pool, its tokens and their fee contract in one call. A read that mixed two positions would show.
contract Lens {
    function look(Pool pool, Token a, Token b, Fees fees, address user) external view returns (uint256[6] memory v) {
        (v[0], v[1],) = pool.getReserves();
        v[2] = a.balanceOf(address(pool));
        v[3] = b.balanceOf(address(pool));
        v[4] = fees.total();
        v[5] = a.balanceOf(user);
    }
}

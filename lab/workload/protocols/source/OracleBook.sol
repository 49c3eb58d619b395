// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {PriceFeed} from "./PriceFeed.sol";

/// A limit order book with price-time priority, for a token of 18 decimals against dollars of 6.
/// Orders give their price as a distance from the oracle's. Makers' funds stay in the book until they withdraw.
contract OracleBook is ReentrancyGuardTransient {
    using SafeCast for uint256;
    using SafeERC20 for IERC20;

    event Placed(uint48 indexed id, address indexed maker, bool buy, uint24 tick, uint96 size);
    event Cancelled(uint48 indexed id, uint96 size);
    event Filled(uint48 indexed id, address indexed taker, uint24 tick, uint96 size);

    error StalePrice();
    error OutsideBand();
    error NothingFilled();

    struct Order {
        address maker;
        uint96 size;
        uint48 previous;
        uint48 next;
        uint24 tick;
        bool buy;
    }

    struct Level {
        uint48 head;
        uint48 tail;
    }

    struct Side {
        mapping(uint24 tick => Level) levels;
        mapping(uint24 word => uint256) occupied; // a bit for each tick that has orders
    }

    uint24 private constant BAND = 250; // in ticks from the oracle's price
    uint256 private constant MAX_FILLS = 16;
    uint256 private constant MAX_PRICE_AGE = 1 days;
    uint256 private constant TAKER_FEE_BPS = 5;

    IERC20 public immutable base;
    IERC20 public immutable dollar;
    PriceFeed public immutable feed;
    uint256 public immutable tickSize; // in the feed's units

    uint48 public lastId;
    uint128 public fees;
    mapping(uint48 id => Order) public orders;
    mapping(address maker => mapping(uint32 clientId => uint48)) public orderOf;
    mapping(address maker => mapping(IERC20 => uint256)) public free;
    mapping(bool buy => Side) private sides;

    constructor(IERC20 base_, IERC20 dollar_, PriceFeed feed_, uint256 tickSize_) {
        (base, dollar, feed, tickSize) = (base_, dollar_, feed_, tickSize_);
    }

    /// Replaces the sender's order of this clientId, if there is one. The new order never takes:
    /// if it would cross the book, it rests one tick short.
    function quote(uint32 clientId, bool buy, uint24 distance, uint96 size) external nonReentrant {
        require(distance <= BAND && size > 0, OutsideBand());
        remove(orderOf[msg.sender][clientId]);
        uint24 mid = oracleTick();
        uint24 tick = buy ? mid - distance : mid + distance;
        uint24 opposite = best(!buy, buy ? mid - BAND : mid + BAND, tick);
        if (opposite != 0) tick = buy ? opposite - 1 : opposite + 1;
        lock(buy ? dollar : base, buy ? cost(tick, size) : size);
        orderOf[msg.sender][clientId] = append(buy, tick, size);
    }

    function cancel(uint32 clientId) external nonReentrant {
        remove(orderOf[msg.sender][clientId]);
        delete orderOf[msg.sender][clientId];
    }

    /// Fills as much as it can at once, at prices up to slippage ticks worse than the oracle's.
    function take(bool buy, uint96 size, uint24 slippage) external nonReentrant {
        require(slippage <= BAND, OutsideBand());
        uint24 mid = oracleTick();
        (uint96 filled, uint256 paid) =
            buy ? sweep(false, mid - BAND, mid + slippage, size) : sweep(true, mid + BAND, mid - slippage, size);
        require(filled > 0, NothingFilled());
        uint256 fee = paid * TAKER_FEE_BPS / 10_000;
        fees += fee.toUint128();
        (buy ? dollar : base).safeTransferFrom(msg.sender, address(this), buy ? paid + fee : filled);
        (buy ? base : dollar).safeTransfer(msg.sender, buy ? filled : paid - fee);
    }

    function withdraw(IERC20 token) external nonReentrant {
        uint256 amount = free[msg.sender][token];
        free[msg.sender][token] = 0;
        token.safeTransfer(msg.sender, amount);
    }

    function sweep(bool bids, uint24 tick, uint24 limit, uint96 size) private returns (uint96 filled, uint256 paid) {
        for (uint256 fills; filled < size && fills < MAX_FILLS; fills++) {
            tick = best(bids, tick, limit);
            if (tick == 0) break;
            uint48 id = sides[bids].levels[tick].head;
            Order storage order = orders[id];
            uint96 fill = uint96(Math.min(size - filled, order.size));
            uint256 price = cost(tick, fill);
            free[order.maker][bids ? base : dollar] += bids ? fill : price;
            (filled, paid) = (filled + fill, paid + price);
            emit Filled(id, msg.sender, tick, fill);
            if ((order.size -= fill) == 0) unlink(id);
        }
    }

    /// Returns the best tick of a side between from and limit, or zero.
    function best(bool bids, uint24 from, uint24 limit) private view returns (uint24) {
        while (bids ? from >= limit : from <= limit) {
            uint256 bits = sides[bids].occupied[from >> 8];
            bits &= bids ? type(uint256).max >> (255 - (from & 255)) : type(uint256).max << (from & 255);
            if (bits != 0) {
                uint24 tick = (from >> 8 << 8) + uint24(Math.log2(bids ? bits : bits & (~bits + 1)));
                return (bids ? tick >= limit : tick <= limit) ? tick : 0;
            }
            from = bids ? (from >> 8 << 8) - 1 : (from | 255) + 1;
        }
        return 0;
    }

    function append(bool buy, uint24 tick, uint96 size) private returns (uint48 id) {
        id = ++lastId;
        Level storage level = sides[buy].levels[tick];
        orders[id] = Order(msg.sender, size, level.tail, 0, tick, buy);
        if (level.tail == 0) {
            level.head = id;
            sides[buy].occupied[tick >> 8] |= uint256(1) << (tick & 255);
        } else {
            orders[level.tail].next = id;
        }
        level.tail = id;
        emit Placed(id, msg.sender, buy, tick, size);
    }

    function remove(uint48 id) private {
        Order storage order = orders[id];
        if (order.size == 0) return; // filled, or never placed
        free[order.maker][order.buy ? dollar : base] += order.buy ? cost(order.tick, order.size) : order.size;
        emit Cancelled(id, order.size);
        unlink(id);
    }

    function unlink(uint48 id) private {
        Order memory order = orders[id];
        Level storage level = sides[order.buy].levels[order.tick];
        if (order.previous == 0) level.head = order.next;
        else orders[order.previous].next = order.next;
        if (order.next == 0) level.tail = order.previous;
        else orders[order.next].previous = order.previous;
        if (level.head == 0) sides[order.buy].occupied[order.tick >> 8] &= ~(uint256(1) << (order.tick & 255));
        delete orders[id];
    }

    /// Takes what the sender has free in the book, and the rest from its wallet.
    function lock(IERC20 token, uint256 amount) private {
        uint256 held = free[msg.sender][token];
        free[msg.sender][token] = held > amount ? held - amount : 0;
        if (held < amount) token.safeTransferFrom(msg.sender, address(this), amount - held);
    }

    function oracleTick() private view returns (uint24) {
        (, int256 answer,, uint256 updatedAt,) = feed.latestRoundData();
        require(block.timestamp - updatedAt <= MAX_PRICE_AGE, StalePrice());
        return (uint256(answer) / tickSize).toUint24();
    }

    function cost(uint24 tick, uint96 size) private view returns (uint256) {
        return uint256(size) * tick * tickSize / 1e20;
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {App} from "./App.sol";
import {Token} from "./Token.sol";

// In each contract here, the previous transaction decides which slots or callees the next one uses.

/// Numbers its items from a counter.
contract Mint {
    event Transfer(address indexed from, address indexed to, uint256 indexed id);

    uint256 public minted;
    mapping(uint256 => address) public ownerOf;
    mapping(address => uint256) public balanceOf;

    function mint(uint256 count) external {
        require(count > 0, "nothing to mint");
        balanceOf[msg.sender] += count;
        for (; count > 0; count--) {
            ownerOf[++minted] = msg.sender;
            emit Transfer(address(0), msg.sender, minted);
        }
    }
}

/// A limit order book with price-time priority. It holds resting orders in escrow and pays makers as they fill.
contract OrderBook {
    event Filled(address indexed maker, address indexed taker, uint256 price, uint256 amount);
    event Rested(address indexed maker, bool buy, uint256 price, uint256 amount);

    struct Order {
        address maker;
        uint96 amount;
    }

    struct Level {
        uint128 head;
        uint128 tail;
        mapping(uint256 => Order) orders;
    }

    uint256 private constant MAX_PRICE = 8;

    Token private immutable base;
    Token private immutable money;
    mapping(bool buy => mapping(uint256 price => Level)) private levels;

    constructor(Token base_, Token money_) {
        (base, money) = (base_, money_);
    }

    function place(bool buy, uint256 limit, uint96 amount) external {
        require(limit >= 1 && limit <= MAX_PRICE, "no such price");
        for (uint256 price = buy ? 1 : MAX_PRICE; amount > 0; price = buy ? price + 1 : price - 1) {
            amount = take(buy, price, amount);
            if (price == limit) break;
        }
        if (amount == 0) return;
        (buy ? money : base).transferFrom(msg.sender, address(this), buy ? amount * limit : amount);
        Level storage level = levels[buy][limit];
        level.orders[level.tail++] = Order(msg.sender, amount);
        emit Rested(msg.sender, buy, limit, amount);
    }

    /// Fills resting orders at one price, oldest first, and returns what is left of amount.
    function take(bool buy, uint256 price, uint96 amount) private returns (uint96) {
        Level storage level = levels[!buy][price];
        while (amount > 0 && level.head < level.tail) {
            Order storage order = level.orders[level.head];
            uint96 fill = amount < order.amount ? amount : order.amount;
            (buy ? money : base).transferFrom(msg.sender, order.maker, buy ? fill * price : fill);
            (buy ? base : money).transfer(msg.sender, buy ? fill : fill * price);
            emit Filled(order.maker, msg.sender, price, fill);
            amount -= fill;
            order.amount -= fill;
            if (order.amount == 0) delete level.orders[level.head++];
        }
        return amount;
    }
}

/// What the Factory makes.
contract Product {
    address public owner;

    function initialize(address owner_) external {
        require(owner == address(0) && owner_ != address(0));
        owner = owner_;
    }
}

/// Creates a contract at an address that follows from its own nonce.
contract Factory {
    event Made(Product product, address indexed owner);

    Product[] public products;

    /// Reverts after the creation when there is no owner.
    function make(address owner) external {
        Product product = new Product();
        products.push(product);
        product.initialize(owner);
        emit Made(product, owner);
    }
}

/// Hands each call to the next of its workers.
contract Dispatcher {
    App[] private workers;
    uint256 private turn;

    constructor(App[] memory workers_) {
        workers = workers_;
    }

    function dispatch(uint256 points) external {
        workers[turn++ % workers.length].credit(msg.sender, points);
    }
}

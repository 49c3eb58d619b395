// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Clones} from "@openzeppelin/contracts/proxy/Clones.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {ERC721Upgradeable} from "@openzeppelin/contracts-upgradeable/token/ERC721/ERC721Upgradeable.sol";
import {ERC721EnumerableUpgradeable} from
    "@openzeppelin/contracts-upgradeable/token/ERC721/extensions/ERC721EnumerableUpgradeable.sol";
import {ERC721VotesUpgradeable} from
    "@openzeppelin/contracts-upgradeable/token/ERC721/extensions/ERC721VotesUpgradeable.sol";

/// A collection whose items are votes in its community. Votes are checkpointed by block number.
contract Drop is ERC721EnumerableUpgradeable, ERC721VotesUpgradeable {
    address public immutable launchpad = msg.sender;

    constructor() {
        _disableInitializers();
    }

    function initialize(string calldata name_) external initializer {
        __ERC721_init(name_, name_);
        __EIP712_init(name_, "1");
    }

    function mint(address to, uint256 count) external {
        require(msg.sender == launchpad, "not the launchpad");
        if (delegates(to) == address(0)) _delegate(to, to);
        for (; count > 0; count--) {
            _safeMint(to, totalSupply() + 1);
        }
    }

    /// Gives away one of the sender's items, for holders who don't mind which.
    function gift(address to) external {
        safeTransferFrom(msg.sender, to, tokenOfOwnerByIndex(msg.sender, 0));
    }

    function supportsInterface(bytes4 id)
        public
        view
        override(ERC721Upgradeable, ERC721EnumerableUpgradeable)
        returns (bool)
    {
        return super.supportsInterface(id);
    }

    function _update(address to, uint256 id, address auth)
        internal
        override(ERC721EnumerableUpgradeable, ERC721VotesUpgradeable)
        returns (address)
    {
        return super._update(to, id, auth);
    }

    function _increaseBalance(address account, uint128 amount)
        internal
        override(ERC721EnumerableUpgradeable, ERC721VotesUpgradeable)
    {
        super._increaseBalance(account, amount);
    }
}

/// Creates drops, and sells their items for dollars.
contract Launchpad {
    using SafeERC20 for IERC20;

    event Launched(Drop indexed drop, address indexed creator, uint64 price);

    struct Sale {
        address creator;
        uint64 price;
        uint32 walletLimit;
    }

    Drop public immutable implementation = new Drop();
    IERC20 public immutable dollar;
    mapping(Drop => Sale) public sales;
    mapping(Drop => mapping(address => uint256)) public bought;

    constructor(IERC20 dollar_) {
        dollar = dollar_;
    }

    function launch(bytes32 salt, string calldata name, uint64 price, uint32 walletLimit) external {
        Drop drop = Drop(Clones.cloneDeterministic(address(implementation), keccak256(abi.encode(msg.sender, salt))));
        drop.initialize(name);
        sales[drop] = Sale(msg.sender, price, walletLimit);
        emit Launched(drop, msg.sender, price);
    }

    function mint(Drop drop, uint256 count) external {
        Sale memory sale = sales[drop];
        require(sale.creator != address(0), "no such drop");
        require((bought[drop][msg.sender] += count) <= sale.walletLimit, "over the wallet's limit");
        if (sale.price > 0) dollar.safeTransferFrom(msg.sender, sale.creator, sale.price * count);
        drop.mint(msg.sender, count);
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {ERC721} from "@openzeppelin/contracts/token/ERC721/ERC721.sol";
import {ERC721Enumerable} from "@openzeppelin/contracts/token/ERC721/extensions/ERC721Enumerable.sol";

/// Takes buyers' dollars for any collection that its buyer calls, so that one approval serves them all.
contract Till {
    using SafeERC20 for IERC20;

    IERC20 public immutable dollar;

    constructor(IERC20 dollar_) {
        dollar = dollar_;
    }

    function charge(uint256 amount) external {
        dollar.safeTransferFrom(tx.origin, msg.sender, amount);
    }
}

/// A collection that sells its own items.
contract OpenEdition is ERC721Enumerable {
    Till public immutable till;
    uint256 public price;
    mapping(address => uint256) public minted;

    constructor(string memory name_, Till till_, uint256 price_) ERC721(name_, name_) {
        (till, price) = (till_, price_);
    }

    function mint(uint256 count) external {
        require((minted[msg.sender] += count) <= 100, "over the wallet's limit");
        if (price > 0) till.charge(price * count);
        for (; count > 0; count--) {
            _safeMint(msg.sender, totalSupply() + 1);
        }
    }

    /// Gives away one of the sender's items, for holders who don't mind which.
    function gift(address to) external {
        safeTransferFrom(msg.sender, to, tokenOfOwnerByIndex(msg.sender, 0));
    }
}

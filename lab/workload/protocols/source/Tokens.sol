// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Permit} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";
import {OwnableUpgradeable} from "@openzeppelin/contracts-upgradeable/access/OwnableUpgradeable.sol";
import {ERC20PausableUpgradeable} from
    "@openzeppelin/contracts-upgradeable/token/ERC20/extensions/ERC20PausableUpgradeable.sol";

/// Gives each holder a balance of its own, between least and twice that.
function openingBalance(address holder, uint256 least) pure returns (uint256) {
    return least + uint160(holder) % least;
}

/// An ordinary token. Its owner can import balances and approvals, as from a snapshot of another chain.
contract PlainToken is ERC20Permit, Ownable {
    constructor(string memory name_, address owner_) ERC20(name_, name_) ERC20Permit(name_) Ownable(owner_) {}

    function mint(address to, uint256 amount) external onlyOwner {
        _mint(to, amount);
    }

    function importHolders(address[] calldata holders, uint256 least) external onlyOwner {
        for (uint256 i; i < holders.length; i++) {
            _mint(holders[i], openingBalance(holders[i], least));
        }
    }

    function importApprovals(address[] calldata holders, address spender) external onlyOwner {
        for (uint256 i; i < holders.length; i++) {
            _approve(holders[i], spender, type(uint256).max, false);
        }
    }
}

/// A regulated stablecoin, to be put behind a proxy. Its issuer can pause it and freeze accounts.
contract Stablecoin is ERC20PausableUpgradeable, OwnableUpgradeable {
    error Frozen(address account);

    mapping(address => bool) public frozen;

    constructor() {
        _disableInitializers();
    }

    function initialize(address owner_) external initializer {
        __ERC20_init("Dollar", "USD");
        __Ownable_init(owner_);
    }

    function decimals() public pure override returns (uint8) {
        return 6;
    }

    function setPaused(bool paused_) external onlyOwner {
        paused_ ? _pause() : _unpause();
    }

    function setFrozen(address account, bool frozen_) external onlyOwner {
        frozen[account] = frozen_;
    }

    function mint(address to, uint256 amount) external onlyOwner {
        _mint(to, amount);
    }

    function importHolders(address[] calldata holders, uint256 least) external onlyOwner {
        for (uint256 i; i < holders.length; i++) {
            _mint(holders[i], openingBalance(holders[i], least));
        }
    }

    /// These approvals have a limit, so every transferFrom writes one.
    function importApprovals(address[] calldata holders, address spender) external onlyOwner {
        for (uint256 i; i < holders.length; i++) {
            _approve(holders[i], spender, openingBalance(holders[i], 1e24), false);
        }
    }

    function _update(address from, address to, uint256 amount) internal override {
        require(!frozen[from], Frozen(from));
        require(!frozen[to], Frozen(to));
        require(!frozen[msg.sender], Frozen(msg.sender));
        super._update(from, to, amount);
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {ERC20, ERC4626} from "@openzeppelin/contracts/token/ERC20/extensions/ERC4626.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Initializable} from "@openzeppelin/contracts-upgradeable/proxy/utils/Initializable.sol";

/// Holds a part of a vault's assets, and earns points on them by the second. It is put behind a beacon.
contract Strategy is Initializable {
    using SafeERC20 for IERC20;

    event Harvested(uint256 points);

    uint256 public immutable pointsRate;
    address public vault;
    IERC20 public asset;
    uint192 public principal;
    uint64 public accruedAt;
    uint256 public points;

    constructor(uint256 pointsRate_) {
        pointsRate = pointsRate_;
        _disableInitializers();
    }

    function initialize(address vault_, IERC20 asset_) external initializer {
        (vault, asset) = (vault_, asset_);
    }

    modifier accruing() {
        require(msg.sender == vault, "not the vault");
        if (block.timestamp > accruedAt) {
            points += principal * (block.timestamp - accruedAt) * pointsRate;
            accruedAt = uint64(block.timestamp);
        }
        _;
    }

    /// Puts to work whatever has been sent since the last time.
    function invest() external accruing {
        principal = uint192(asset.balanceOf(address(this)));
    }

    function divest(uint192 amount, address to) external accruing {
        principal -= amount;
        asset.safeTransfer(to, amount);
    }

    function harvest() external accruing {
        emit Harvested(points);
        points = 0;
    }
}

/// An ERC-4626 vault that keeps its strategies level: a deposit goes to the one that has least,
/// and a withdrawal comes from those that have most.
contract YieldVault is ERC4626 {
    using SafeERC20 for IERC20;

    struct Allocation {
        Strategy strategy;
        uint96 debt;
    }

    Allocation[] public allocations;
    uint128 private totalDebt;
    uint128 private harvests;

    constructor(IERC20 asset_, Strategy[] memory strategies) ERC20("Vault", "VAULT") ERC4626(asset_) {
        for (uint256 i; i < strategies.length; i++) {
            allocations.push(Allocation(strategies[i], 0));
        }
    }

    function totalAssets() public view override returns (uint256) {
        return totalDebt;
    }

    /// Harvests the strategies in turn.
    function harvest() external {
        allocations[harvests++ % allocations.length].strategy.harvest();
    }

    function _deposit(address caller, address receiver, uint256 assets, uint256 shares) internal override {
        require(assets <= type(uint96).max, "too much");
        Allocation storage least = extreme(false);
        IERC20(asset()).safeTransferFrom(caller, address(least.strategy), assets);
        least.debt += uint96(assets);
        totalDebt += uint128(assets);
        _mint(receiver, shares);
        least.strategy.invest();
        emit Deposit(caller, receiver, assets, shares);
    }

    function _withdraw(address caller, address receiver, address owner, uint256 assets, uint256 shares) internal override {
        if (caller != owner) _spendAllowance(owner, caller, shares);
        _burn(owner, shares);
        totalDebt -= uint128(assets);
        for (uint256 left = assets; left > 0;) {
            Allocation storage most = extreme(true);
            uint96 part = uint96(Math.min(left, most.debt));
            most.debt -= part;
            left -= part;
            most.strategy.divest(part, receiver);
        }
        emit Withdraw(caller, receiver, owner, assets, shares);
    }

    function extreme(bool most) private view returns (Allocation storage found) {
        found = allocations[0];
        for (uint256 i = 1; i < allocations.length; i++) {
            if (most ? allocations[i].debt > found.debt : allocations[i].debt < found.debt) found = allocations[i];
        }
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

// Every address starts with this much of every token, so that a million holders need no setup.
uint256 constant OPENING_BALANCE = 1e27;

/// A fee contract: one accumulator that every trade in its tokens adds to.
contract Fees {
    uint256 public total;

    function record(uint256 amount) external {
        total += amount / 1000;
    }
}

/// An ERC-20 token. Its venues may move anyone's balance, and each such move is reported to its fee contract.
contract Token {
    event Transfer(address indexed from, address indexed to, uint256 amount);
    event Approval(address indexed owner, address indexed spender, uint256 amount);

    Fees private immutable fees;
    address private immutable venue0;
    address private immutable venue1;
    address private immutable venue2;

    mapping(address => int256) private gained; // since the opening balance
    mapping(address => mapping(address => uint256)) public allowance;

    constructor(Fees fees_, address[3] memory venues) {
        fees = fees_;
        (venue0, venue1, venue2) = (venues[0], venues[1], venues[2]);
    }

    function balanceOf(address holder) public view returns (uint256) {
        return uint256(int256(OPENING_BALANCE) + gained[holder]);
    }

    function approve(address spender, uint256 amount) external returns (bool) {
        allowance[msg.sender][spender] = amount;
        emit Approval(msg.sender, spender, amount);
        return true;
    }

    function transfer(address to, uint256 amount) external returns (bool) {
        move(msg.sender, to, amount);
        return true;
    }

    function transferFrom(address from, address to, uint256 amount) external returns (bool) {
        if (msg.sender == venue0 || msg.sender == venue1 || msg.sender == venue2) {
            fees.record(amount);
        } else {
            allowance[from][msg.sender] -= amount;
        }
        move(from, to, amount);
        return true;
    }

    function move(address from, address to, uint256 amount) private {
        require(balanceOf(from) >= amount, "balance too low");
        gained[from] -= int256(amount);
        gained[to] += int256(amount);
        emit Transfer(from, to, amount);
    }
}

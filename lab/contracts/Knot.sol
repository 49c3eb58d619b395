// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// The simulation's contract. Each function is hard to predict, or to run across groups, in its own way.
contract Knot {
    event Noted(uint256 value);

    uint256 public counter;
    uint256 public digest;
    Bud public newest;
    mapping(uint256 => uint256) public cells;

    /// The result depends on the order of all earlier calls.
    function stir(uint256 n) public payable {
        digest = uint256(keccak256(abi.encode(digest, n)));
        emit Noted(digest);
    }

    /// Goes along a path that may loop, with half the value each time. One step reverts, and its caller catches that.
    function hop(Knot[] calldata path, uint256 failAt) external payable {
        stir(path.length);
        if (path.length > 0) {
            try path[0].hop{value: msg.value / 2}(path[1:], failAt) {} catch {
                cells[0]++;
            }
        }
        require(path.length != failAt, "fails on purpose");
    }

    /// The previous call chooses the slot.
    function mint() external {
        cells[100 + counter++] = uint160(msg.sender);
    }

    /// The previous call chooses the callee.
    function dispatch(Knot[] calldata among) external {
        among[counter++ % among.length].stir(counter);
    }

    /// The clock chooses the slot.
    function tick() external {
        cells[block.timestamp] += block.number;
    }

    /// Whether it reverts, and whether it writes, depends on another contract.
    function copy(Knot other) external {
        uint256 value = other.digest();
        require(value % 4 != 0, "not now");
        cells[1] = value % 3;
    }

    /// Whether it logs depends on another contract. It writes nothing.
    function herald(Knot other) external {
        if (other.digest() % 2 == 0) emit Noted(0);
    }

    /// Sees whether an account is empty, which its first transaction or its first wei changes.
    function probe(address account) external {
        cells[2] = uint256(account.codehash) ^ account.balance;
    }

    function spawn() external {
        newest = new Bud();
    }

    /// Calls code that may have been deployed by the entry before.
    function water() external {
        newest.grow();
    }
}

contract Bud {
    uint256 public height = 1;

    function grow() external {
        height++;
    }
}

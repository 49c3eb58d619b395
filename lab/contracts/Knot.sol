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

    /// The previous call and the block's number choose the slot.
    function drop() public {
        cells[uint256(keccak256(abi.encode(counter++, block.number)))] = uint160(msg.sender);
    }

    /// The previous call and the time choose the slot.
    function stamp() external {
        cells[uint256(keccak256(abi.encode(counter++, block.timestamp)))] = 1;
    }

    /// The previous call chooses how much gas it uses, but none of its keys.
    function lurk() external {
        if (digest % 3 == 0) toil(200_000, false);
        stir(0);
    }

    /// Burns gas, which takes only simulated time, and then does what is hardest to predict.
    function toil(uint256 amount, bool drops) public {
        assembly {
            mstore(0, 1)
            mstore(32, 1)
            pop(staticcall(amount, 6, 0, 64, 0, 0)) // (1, 1) is not on the curve, so all its gas is lost
        }
        if (drops) drop();
    }

    /// Each slot chooses the next, and the call changes the way for the next one.
    function chase(uint256 steps) external {
        uint256 place = digest;
        for (uint256 i = 0; i < steps; i++) {
            place = uint256(keccak256(abi.encode(place, cells[100 + place % 16])));
        }
        cells[100 + place % 16] = place;
    }

    /// Reads many slots, some of which mint writes.
    function census(uint256 slots) external {
        uint256 sum;
        for (uint256 i = 0; i < slots; i++) {
            sum ^= cells[100 + i];
        }
        cells[3] = sum;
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

    /// The previous call chooses whether it deploys.
    function sprout() external {
        if (digest % 2 == 0) newest = new Bud();
        stir(0);
    }

    /// The previous call chooses how many logs it emits, but none of its keys.
    function chatter(uint256 step) external {
        for (uint256 left = (digest % 3) * step; left > 0; left--) {
            assembly {
                log0(0, 0)
            }
        }
        stir(0);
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

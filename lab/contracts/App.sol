// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// An application that keeps a score for each user.
contract App {
    event Scored(address indexed user, uint256 score);

    mapping(address => uint256) public score;

    /// Reverts after its write when points is zero.
    function credit(address user, uint256 points) public {
        emit Scored(user, score[user] += points);
        require(points > 0, "no points");
    }

    /// Calls each app of the ring from inside the one before, and mixes what they return into the user's score.
    /// An app that is in the ring twice is re-entered, and must see its own unfinished write.
    function visit(address user, App[] calldata ring, bool fail) external returns (uint256 seen) {
        seen = ++score[user];
        if (ring.length > 0) {
            seen += ring[0].visit(user, ring[1:], fail);
            // One time in four this reverts, and only its own effects are undone.
            try ring[0].credit(user, seen % 4) {} catch {}
            score[user] += seen % 1000;
        }
        require(ring.length > 0 || !fail, "ring broken");
    }

    /// Passes native value on.
    function tip(address to) external payable {
        credit(to, 1);
        (bool ok,) = to.call{value: msg.value}("");
        require(ok, "tip refused");
    }
}

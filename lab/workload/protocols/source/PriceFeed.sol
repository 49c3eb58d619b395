// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// A price in dollars with eight decimals. It keeps every round, and is read as a Chainlink feed is.
contract PriceFeed {
    event AnswerUpdated(int256 indexed answer, uint256 indexed round, uint256 updatedAt);

    struct Round {
        int192 answer;
        uint64 updatedAt;
    }

    uint8 public constant decimals = 8;
    address public immutable reporter;
    uint80 public latestRound;
    mapping(uint80 => Round) private rounds;

    constructor(address reporter_, int192 answer) {
        reporter = reporter_;
        rounds[0] = Round(answer, uint64(block.timestamp));
    }

    function report(int192 answer) external {
        require(msg.sender == reporter, "not the reporter");
        require(answer > 0, "bad price");
        uint80 round = ++latestRound;
        rounds[round] = Round(answer, uint64(block.timestamp));
        emit AnswerUpdated(answer, round, block.timestamp);
    }

    function latestAnswer() external view returns (int256) {
        return rounds[latestRound].answer;
    }

    function latestRoundData() external view returns (uint80, int256, uint256, uint256, uint80) {
        uint80 id = latestRound;
        Round memory round = rounds[id];
        return (id, round.answer, round.updatedAt, round.updatedAt, id);
    }
}

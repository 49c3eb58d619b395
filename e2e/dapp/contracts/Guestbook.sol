// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// Anybody may leave a message of any length, which makes it an easy way to use up a sponsor's quota.
contract Guestbook {
    event Signed(uint256 indexed number, address indexed guest);

    uint256 public count;
    mapping(uint256 => string) public messages;

    function sign(string calldata message) external {
        messages[++count] = message;
        emit Signed(count, msg.sender);
    }
}

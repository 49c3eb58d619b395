// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

// Makes every kind of call that an explorer shows.
contract Explored {
    event Toured(address child);

    error Refused(uint256 value);

    function tour(address payable payee) external payable {
        Child child = new Child{value: 1}();
        new Child{value: 2, salt: bytes32(uint256(uint160(address(payee))))}();
        child.answer();
        (bool ok,) = address(child).delegatecall(abi.encodeCall(Child.answer, ()));
        try this.refuse{value: 3}(payee) {} catch {}
        (ok,) = payee.call{value: 4}("");
        child.leave(payee);
        emit Toured(address(child));
    }

    function refuse(address payable payee) external payable {
        payee.transfer(1);
        revert Refused(msg.value);
    }

    function hash(address other) external {
        (bool ok,) = other.call(abi.encode(sha256("weft")));
        require(ok);
    }
}

contract Child {
    constructor() payable {}

    function answer() external pure returns (uint256) {
        return 42;
    }

    function leave(address payable heir) external {
        selfdestruct(heir);
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// What an account delegates to: it makes several calls at once, on its own word or on its signature.
contract Batcher {
    struct Call {
        address to;
        uint256 value;
        bytes data;
    }

    event Received(uint256 value);

    uint256 public batches;

    function execute(Call[] calldata calls, uint8 v, bytes32 r, bytes32 s) external {
        require(msg.sender == address(this) || ecrecover(digest(calls), v, r, s) == address(this), "not the owner");
        batches++;
        for (uint256 i; i < calls.length; i++) {
            (bool ok,) = calls[i].to.call{value: calls[i].value}(calls[i].data);
            require(ok, "a call failed");
        }
    }

    function digest(Call[] calldata calls) public view returns (bytes32) {
        return keccak256(abi.encode(block.chainid, this, batches, calls));
    }

    receive() external payable {
        emit Received(msg.value);
    }
}

/// Calls its caller back.
contract Refunder {
    receive() external payable {
        (bool ok,) = msg.sender.call{value: msg.value}("");
        require(ok);
    }
}

/// An ERC-4337 account that a bundler must turn away: it looks at the time while it validates an operation.
contract ClockWatcher {
    fallback(bytes calldata) external payable returns (bytes memory) {
        (bool paid,) = msg.sender.call{value: 1 gwei}("");
        return abi.encode(paid && block.timestamp > 0 ? 0 : 1);
    }
}

interface DelegationCheats {
    function addr(uint256 key) external returns (address);
    function signAndAttachDelegation(address delegate, uint256 key) external;
    function startBroadcast(uint256 key) external;
}

/// A forge script in which an account delegates, and then goes on sending.
contract Delegation {
    function run(uint256 key) external {
        DelegationCheats cheats = DelegationCheats(address(uint160(uint256(keccak256("hevm cheat code")))));
        Batcher me = Batcher(payable(cheats.addr(key)));
        Batcher.Call[] memory calls = new Batcher.Call[](1);
        calls[0].to = address(me);
        cheats.startBroadcast(key);
        cheats.signAndAttachDelegation(address(new Batcher()), key);
        for (uint256 i; i < 3; i++) {
            me.execute(calls, 0, 0, 0);
        }
    }
}

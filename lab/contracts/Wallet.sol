// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

bytes32 constant LOGIC_SLOT = bytes32(uint256(keccak256("eip1967.proxy.implementation")) - 1);
bytes32 constant OWNER_SLOT = bytes32(uint256(keccak256("eip1967.proxy.admin")) - 1);

function load(bytes32 slot) view returns (address value) {
    assembly {
        value := sload(slot)
    }
}

function store(bytes32 slot, address value) {
    assembly {
        sstore(slot, value)
    }
}

/// An upgradeable proxy: its own storage, another contract's code.
contract Proxy {
    constructor(address logic, address owner) {
        store(LOGIC_SLOT, logic);
        store(OWNER_SLOT, owner);
    }

    function upgrade(address logic) external {
        require(msg.sender == load(OWNER_SLOT), "not the owner");
        store(LOGIC_SLOT, logic);
    }

    fallback(bytes calldata input) external returns (bytes memory) {
        (bool ok, bytes memory output) = load(LOGIC_SLOT).delegatecall(input);
        if (ok) return output;
        assembly ("memory-safe") {
            revert(add(output, 32), mload(output))
        }
    }
}

/// The logic of a smart wallet behind a Proxy: runs a batch of calls for the owner, all or nothing.
contract Wallet {
    uint256 public batches;
    bool private transient running;

    function execute(address[] calldata targets, bytes[] calldata inputs) external {
        require(msg.sender == load(OWNER_SLOT) && !running, "not allowed");
        running = true;
        batches++;
        for (uint256 i; i < targets.length; i++) {
            (bool ok,) = targets[i].call(inputs[i]);
            require(ok, "call failed");
        }
        running = false;
    }
}

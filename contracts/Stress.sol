// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Pool} from "./Exchange.sol";

/// Does its best to slow a pool down.
contract Vandal {
    mapping(bytes32 => uint256) private marks;

    /// Writes the pool and burns all the gas that is left.
    function burn(Pool pool) external {
        pool.sync();
        while (gasleft() > 1000) {}
    }

    /// Writes the pool and a slot that follows from its reserves: any swap in between spoils a prediction.
    function scatter(Pool pool) external {
        pool.sync();
        (uint112 reserve0, uint112 reserve1,) = pool.getReserves();
        marks[keccak256(abi.encode(reserve0, reserve1))]++;
    }
}

/// A contract of the largest size whose code is noise.
contract Ballast {
    constructor() {
        assembly {
            let word := address()
            for { let at := 0 } lt(at, 24576) { at := add(at, 32) } {
                mstore(at, word)
                // A hash would take most of the transaction's time. This is as good to a compressor.
                word := mul(xor(word, shr(128, word)), 0x9e3779b97f4a7c15f39cc0605cedc8341082276bf3a27251f86c6a11d0c18e95)
            }
            return(0, 24576) // starts with the zeros of an address, so with STOP
        }
    }
}

/// Creates a contract for each salt.
contract Filler {
    function fill(bytes memory initCode, uint256[] calldata salts) external {
        for (uint256 i; i < salts.length; i++) {
            uint256 salt = salts[i];
            assembly ("memory-safe") {
                if iszero(create2(0, add(initCode, 32), mload(initCode), salt)) { revert(0, 0) }
            }
        }
    }
}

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
            // A hash for each word would take most of the transaction's time. Powers are as good to a compressor.
            mstore(0, address())
            let factor := or(keccak256(0, 32), 3)
            let word := factor
            // From the end, so that memory grows once.
            for { let at := 24576 } at { at := sub(at, 256) } {
                word := mul(word, factor)
                mstore(sub(at, 32), word)
                word := mul(word, factor)
                mstore(sub(at, 64), word)
                word := mul(word, factor)
                mstore(sub(at, 96), word)
                word := mul(word, factor)
                mstore(sub(at, 128), word)
                word := mul(word, factor)
                mstore(sub(at, 160), word)
                word := mul(word, factor)
                mstore(sub(at, 192), word)
                word := mul(word, factor)
                mstore(sub(at, 224), word)
                word := mul(word, factor)
                mstore(sub(at, 256), word)
            }
            mstore8(0, 0) // STOP
            return(0, 24576)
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

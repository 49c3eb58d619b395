// SPDX-License-Identifier: MIT
pragma solidity ^0.8.27;

import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";
import {RLP} from "@openzeppelin/contracts/utils/RLP.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {TrieProof} from "@openzeppelin/contracts/utils/cryptography/TrieProof.sol";

/// Checks the results of weft_getReceiptProof on any EVM chain. It needs OpenZeppelin Contracts 5.7.
///
/// A proof shows that the holder of one key has vouched for a receipt. Whoever has that key can prove anything.
library WeftProofs {
    using Memory for *;
    using RLP for Memory.Slice;

    struct Checkpoint {
        uint64 number;
        bytes32 hash;
        uint64 timestamp;
        bytes32 transactionsRoot;
        bytes32 receiptsRoot;
        bytes signature;
    }

    struct ReceiptProof {
        Checkpoint checkpoint;
        uint64 transactionIndex;
        bytes[] transactionProof;
        bytes[] receiptProof;
    }

    struct Log {
        address emitter;
        bytes32[] topics;
        bytes data;
    }

    struct Receipt {
        /// Use this to act on a receipt only once. After a recovery, a block's number and an index may name another transaction.
        bytes32 transactionHash;
        bool success;
        Log[] logs;
    }

    /// The checkpoint was changed, is of another chain, or was signed with another key.
    error NotSigned();

    bytes32 private constant DOMAIN_TYPE = keccak256("EIP712Domain(string name,string version,uint256 chainId)");
    bytes32 private constant CHECKPOINT_TYPE =
        keccak256("Checkpoint(uint64 number,bytes32 hash,uint64 timestamp,bytes32 transactionsRoot,bytes32 receiptsRoot)");

    /// Reverts unless the signer has signed the checkpoint for the Weft network with this chain ID.
    function verifyCheckpoint(Checkpoint calldata c, uint256 chainId, address signer) internal pure {
        bytes32 domain = keccak256(abi.encode(DOMAIN_TYPE, keccak256("Weft"), keccak256("1"), chainId));
        bytes32 message = keccak256(abi.encode(CHECKPOINT_TYPE, c.number, c.hash, c.timestamp, c.transactionsRoot, c.receiptsRoot));
        require(ECDSA.recover(keccak256(abi.encodePacked(hex"1901", domain, message)), c.signature) == signer, NotSigned());
    }

    /// Returns the receipt that a proof shows, or reverts.
    function verifyReceipt(ReceiptProof calldata proof, uint256 chainId, address signer) internal pure returns (Receipt memory receipt) {
        verifyCheckpoint(proof.checkpoint, chainId, signer);
        bytes memory key = RLP.encode(uint256(proof.transactionIndex));
        receipt.transactionHash = keccak256(TrieProof.traverse(proof.checkpoint.transactionsRoot, key, proof.transactionProof));

        bytes memory encoded = TrieProof.traverse(proof.checkpoint.receiptsRoot, key, proof.receiptProof);
        uint256 typeBytes = uint8(encoded[0]) < 0x80 ? 1 : 0;
        Memory.Slice[] memory fields = encoded.asSlice().slice(typeBytes).readList(); // status, gas, bloom, logs
        receipt.success = fields[0].readUint256() == 1;
        Memory.Slice[] memory logs = fields[3].readList();
        receipt.logs = new Log[](logs.length);
        for (uint256 i = 0; i < logs.length; i++) {
            receipt.logs[i] = readLog(logs[i]);
        }
    }

    function readLog(Memory.Slice item) private pure returns (Log memory log) {
        Memory.Slice[] memory fields = item.readList();
        Memory.Slice[] memory topics = fields[1].readList();
        log = Log(fields[0].readAddress(), new bytes32[](topics.length), fields[2].readBytes());
        for (uint256 i = 0; i < topics.length; i++) {
            log.topics[i] = topics[i].readBytes32();
        }
    }
}

// SPDX-License-Identifier: MIT
pragma solidity ^0.8.27;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {WeftProofs} from "../../proofs/WeftProofs.sol";

/// On Weft. What is sent here stays here, and is paid out by the Vault.
contract Exit {
    event Withdrawal(address indexed to, uint256 amount);

    function withdraw(address to) external payable {
        emit Withdrawal(to, msg.value);
    }
}

/// On the other chain. It trusts the signer completely, and for ever.
/// A real bridge also limits what it pays in a day, and lets its owners name the new signer after a recovery.
contract Vault {
    error AlreadyPaid();
    error NoWithdrawal();

    uint256 private immutable weftChainId;
    address private immutable signer;
    address private immutable exit;
    mapping(bytes32 transactionHash => mapping(uint256 logNumber => bool)) public paid;

    constructor(uint256 weftChainId_, address signer_, address exit_) payable {
        (weftChainId, signer, exit) = (weftChainId_, signer_, exit_);
    }

    /// Pays for one of a receipt's logs, counting from 0. Anyone may call it, since the log says who is paid.
    function pay(WeftProofs.ReceiptProof calldata proof, uint256 logNumber) external {
        WeftProofs.Receipt memory receipt = WeftProofs.verifyReceipt(proof, weftChainId, signer);
        require(receipt.success && logNumber < receipt.logs.length, NoWithdrawal());
        WeftProofs.Log memory log = receipt.logs[logNumber];
        require(log.emitter == exit && log.topics[0] == Exit.Withdrawal.selector, NoWithdrawal());

        require(!paid[receipt.transactionHash][logNumber], AlreadyPaid());
        paid[receipt.transactionHash][logNumber] = true;
        Address.sendValue(payable(address(uint160(uint256(log.topics[1])))), abi.decode(log.data, (uint256)));
    }
}

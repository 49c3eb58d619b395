// SPDX-License-Identifier: MIT
pragma solidity ^0.8.24;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";

interface Cheats {
    function envAddress(string calldata name) external view returns (address);
    function envBytes32(string calldata name) external view returns (bytes32);
    function envString(string calldata name) external view returns (string memory);
    function envUint(string calldata name) external view returns (uint256);
    function createSelectFork(string calldata url) external returns (uint256);
    function rollFork(bytes32 transaction) external;
    function transact(bytes32 transaction) external;
}

// A forge test that goes back to just before a transfer, which replays the earlier transactions of its block, and then runs it.
contract ReplayTest {
    Cheats constant vm = Cheats(address(uint160(uint256(keccak256("hevm cheat code")))));

    function testRollFork() external {
        IERC20 token = IERC20(vm.envAddress("TOKEN"));
        address payee = vm.envAddress("PAYEE");
        vm.createSelectFork(vm.envString("FORK_URL"));
        vm.rollFork(vm.envBytes32("TRANSFER"));
        require(token.balanceOf(payee) == vm.envUint("BEFORE"), "the balance before the transfer");
        vm.transact(vm.envBytes32("TRANSFER"));
        require(token.balanceOf(payee) == vm.envUint("BEFORE") + 1, "the balance after the transfer");
    }
}

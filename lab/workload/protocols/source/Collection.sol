// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {ERC721} from "@openzeppelin/contracts/token/ERC721/ERC721.sol";
import {ERC721Consecutive} from "@openzeppelin/contracts/token/ERC721/extensions/ERC721Consecutive.sol";

/// Items that were minted in batches, one for each first holder. Those holders have approved a marketplace.
contract Collection is ERC721Consecutive {
    constructor(string memory name_, address[] memory holders, uint96 each, address marketplace) ERC721(name_, name_) {
        for (uint256 i; i < holders.length; i++) {
            _mintConsecutive(holders[i], each);
            _setApprovalForAll(holders[i], marketplace, true);
        }
    }

    function _maxBatchSize() internal pure override returns (uint96) {
        return type(uint96).max;
    }
}

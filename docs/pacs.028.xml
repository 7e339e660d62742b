<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03">
  <FIToFIPmtStsReq>
    <GrpHdr>
      <MsgId>MSG-5</MsgId>
      <CreDtTm>2026-03-02T10:00:30Z</CreDtTm>
    </GrpHdr>
    <TxInf>
      <OrgnlEndToEndId>Order 52</OrgnlEndToEndId>
      <OrgnlTxId>TX-4</OrgnlTxId>
    </TxInf>
  </FIToFIPmtStsReq>
</Document>

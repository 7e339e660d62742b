<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">
  <FIToFIPmtStsRpt>
    <GrpHdr>
      <MsgId>MSG-2</MsgId>
      <CreDtTm>2026-03-02T09:30:01Z</CreDtTm>
    </GrpHdr>
    <TxInfAndSts>
      <OrgnlUETR>8a562c67-ca16-48ba-b074-65581be6f011</OrgnlUETR>
      <TxSts>ACSP</TxSts>
    </TxInfAndSts>
  </FIToFIPmtStsRpt>
</Document>

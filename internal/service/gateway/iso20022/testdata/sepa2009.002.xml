<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.03"><FIToFIPmtStsRpt>
  <GrpHdr><MsgId>SEPA2009-2</MsgId><CreDtTm>2026-03-02T09:30:01</CreDtTm></GrpHdr>
  <OrgnlGrpInfAndSts><OrgnlMsgId>TIDEWATER-4711</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.02</OrgnlMsgNmId><GrpSts>ACCP</GrpSts></OrgnlGrpInfAndSts>
  <TxInfAndSts>
    <StsId>SEPA2009-STS-1</StsId><OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId><OrgnlTxId>SEPA2009-TX-1</OrgnlTxId>
    <OrgnlTxRef><PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf></OrgnlTxRef>
  </TxInfAndSts>
</FIToFIPmtStsRpt></Document>

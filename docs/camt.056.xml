<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08">
  <FIToFIPmtCxlReq>
    <Assgnmt>
      <Id>MSG-6</Id>
      <Assgnr><Agt><FinInstnId><BICFI>HARBNL2AXXX</BICFI></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><BICFI>QUAYIE2DXXX</BICFI></FinInstnId></Agt></Assgne>
      <CreDtTm>2026-03-02T11:00:00Z</CreDtTm>
    </Assgnmt>
    <Undrlyg>
      <TxInf>
        <CxlId>CXL-1</CxlId>
        <OrgnlUETR>3f0c9a52-7d1e-4b6a-9c44-0e5b8d27a1f3</OrgnlUETR>
        <CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf>
      </TxInf>
    </Undrlyg>
  </FIToFIPmtCxlReq>
</Document>
